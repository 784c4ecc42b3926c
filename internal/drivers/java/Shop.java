import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;

/** The pools' test's shop for HikariCP. See pools_test.go. */
final class Shop {
    private static final int BUYERS = 8;
    private static final long PAUSE = TimeUnit.MILLISECONDS.toNanos(25);
    private static volatile boolean closed;

    private Shop() {}

    public static void main(String[] args) throws IOException {
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl(args[1]);
        for (int i = 0; i < BUYERS; i++) {
            String buyer = args[0] + "-" + i;
            new Thread(() -> buy(pool, buyer)).start();
        }
        System.in.readAllBytes();
        closed = true;
    }

    private static void buy(DataSource pool, String buyer) {
        for (int n = 0; !closed; n++) {
            long start = System.nanoTime();
            int failures = 0;
            for (; !checkOut(pool, buyer, n); failures++) {
                LockSupport.parkNanos(PAUSE);
            }
            System.out.println(buyer + " " + n + " " + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start) + " " + failures);
            LockSupport.parkNanos(PAUSE);
        }
    }

    private static boolean checkOut(DataSource pool, String buyer, int n) {
        try (Connection db = pool.getConnection()) {
            db.setAutoCommit(false);
            if (insert(db, "INSERT INTO orders VALUES (?, ?) ON CONFLICT DO NOTHING", buyer, n)) {
                insert(db, "INSERT INTO charges VALUES (?, ?)", buyer, n);
            }
            db.commit();
            return true;
        } catch (SQLException e) {
            return false;
        }
    }

    private static boolean insert(Connection db, String sql, String buyer, int n) throws SQLException {
        try (PreparedStatement statement = db.prepareStatement(sql)) {
            statement.setString(1, buyer);
            statement.setInt(2, n);
            return statement.executeUpdate() == 1;
        }
    }
}
