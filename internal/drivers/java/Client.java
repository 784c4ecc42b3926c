import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.postgresql.PGConnection;

/** The drivers' test's client for JDBC. */
final class Client {
    private static final int EVENTS = 20;
    private static final String SELL = "UPDATE jdbc_seats SET sold = sold + 1 WHERE event = ?";

    private Client() {}

    public static void main(String[] args) throws IOException, SQLException {
        try (Connection db = connect(); Connection reader = connect(); PreparedStatement sell = db.prepareStatement(SELL)) {
            migrate(db);
            load(db);
            describe(db);
            // After five uses, the driver gives the statement a name and goes over to binary values.
            for (int event = 0; event < EVENTS; event++) {
                expect(sell(sell, event), 1);
            }
            readOnly(reader, sell);

            db.setAutoCommit(false);
            Savepoint before = db.setSavepoint();
            sell(sell, 2);
            db.rollback(before);
            sell(sell, 1);
            System.out.println("fail over");
            System.in.read();
            expect(failure(db::commit), "40001");
            sell(sell, 1);
            db.commit();
            expect(column(reader, "SELECT sum(sold) FROM jdbc_seats"), List.of("22"));
            expect(failure(() -> reader.createStatement().execute("DELETE FROM jdbc_seats")), "25006");
            expect(db.isValid(10), true);
        }
        System.out.println("passed");
    }

    private static Connection connect() throws SQLException {
        Properties properties = new Properties();
        for (String name : List.of("user", "password", "sslmode", "sslrootcert")) {
            properties.setProperty(name, variable(name));
        }
        String url = "jdbc:postgresql://%s:%s/%s".formatted(variable("host"), variable("port"), variable("database"));
        return DriverManager.getConnection(url, properties);
    }

    private static String variable(String name) {
        return System.getenv("PG" + name.toUpperCase(java.util.Locale.ROOT));
    }

    private static void migrate(Connection db) throws SQLException {
        expect(column(db, "SELECT pg_try_advisory_lock(77)"), List.of("t"));
        db.createStatement().execute("""
            CREATE TABLE jdbc_seats (event bigint PRIMARY KEY, sold int NOT NULL DEFAULT 0, id bigserial);
            SELECT zoneproof.shard_table('jdbc_seats', 'event')""");
        expect(column(db, "SELECT pg_advisory_unlock(77)"), List.of("t"));
    }

    private static void load(Connection db) throws IOException, SQLException {
        expect(db.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY jdbc_seats (event) FROM STDIN", new StringReader("0\n1\n2\n3\n")), 4L);
        try (PreparedStatement insert = db.prepareStatement("INSERT INTO jdbc_seats (event) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
            for (long event = 4; event < EVENTS; event++) {
                insert.setLong(1, event);
                insert.addBatch();
            }
            insert.executeBatch();
            expect(values(insert.getGeneratedKeys(), "id").stream().distinct().count(), EVENTS - 4L);
        }
    }

    private static void describe(Connection db) throws SQLException {
        expect(values(db.getMetaData().getColumns(null, "public", "jdbc_seats", null), "COLUMN_NAME"), List.of("event", "sold", "id"));
        expect(values(db.getMetaData().getPrimaryKeys(null, "public", "jdbc_seats"), "COLUMN_NAME"), List.of("event"));
        try (PreparedStatement select = db.prepareStatement("SELECT * FROM jdbc_seats WHERE event = ?")) {
            expect(select.getMetaData().getColumnTypeName(3), "bigserial");
            expect(select.getParameterMetaData().getParameterTypeName(1), "int8");
        }
    }

    /** One client's session is read-only, while another writes on the same backends. */
    private static void readOnly(Connection reader, PreparedStatement sell) throws SQLException {
        reader.createStatement().execute("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY");
        reader.setReadOnly(true);
        reader.setAutoCommit(false);
        try (Statement paged = reader.createStatement()) {
            paged.setFetchSize(3);
            expect(values(paged.executeQuery("SELECT event FROM jdbc_seats"), "event").size(), EVENTS);
        }
        reader.setAutoCommit(true);
        expect(sell(sell, 0), 1);
    }

    private static int sell(PreparedStatement sell, long event) throws SQLException {
        sell.setLong(1, event);
        return sell.executeUpdate();
    }

    private static List<String> column(Connection db, String sql) throws SQLException {
        ResultSet rows = db.createStatement().executeQuery(sql);
        return values(rows, rows.getMetaData().getColumnLabel(1));
    }

    private static List<String> values(ResultSet rows, String column) throws SQLException {
        List<String> values = new ArrayList<>();
        try (rows) {
            while (rows.next()) {
                values.add(rows.getString(column));
            }
        }
        return values;
    }

    private interface Work {
        void run() throws SQLException;
    }

    private static String failure(Work work) {
        try {
            work.run();
            return "no error";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private static void expect(Object got, Object want) {
        if (!got.equals(want)) {
            throw new AssertionError("got " + got + ", want " + want);
        }
    }
}
