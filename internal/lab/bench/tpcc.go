package bench

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const warehouses = 4

// warehouseKeys are the shard keys of TPC-C's tables.
var warehouseKeys = [][2]string{
	{"warehouse", "w_id"}, {"district", "d_w_id"}, {"customer", "c_w_id"}, {"history", "h_w_id"},
	{"new_order", "no_w_id"}, {"orders", "o_w_id"}, {"order_line", "ol_w_id"}, {"stock", "s_w_id"},
}

// balancesSQL is TPC-C's tenth condition, for one warehouse. A customer's payments may lie on any shard.
const balancesSQL = `SELECT count(*) FROM customer c WHERE c_w_id = 1 AND c_balance <>
	(SELECT sum(ol_amount) FROM orders, order_line WHERE o_w_id = 1 AND o_d_id = c_d_id AND o_c_id = c_id
		AND ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id AND ol_delivery_d IS NOT NULL)
	- (SELECT sum(h_amount) FROM history WHERE h_c_w_id = 1 AND h_c_d_id = c_d_id AND h_c_id = c_id)`

// tpcc runs go-tpc's transactions with no time to think, and then checks the customers' balances.
func (t *trial) tpcc(ctx context.Context) error {
	url := t.system.sale(0).URLs[0]
	db, err := pgconn.ParseConfig(url)
	if err != nil {
		return err
	}
	s := suite{
		name: "TPC-C", program: "go-tpc",
		common: []string{
			"--driver=postgres", "--host=" + db.Host, fmt.Sprint("--port=", db.Port), "--db=" + db.Database, "--user=" + db.User,
			"--password=" + db.Password, "--conn-params=sslmode=require", fmt.Sprint("--warehouses=", warehouses),
		},
		setUp:     []string{"tpcc", "prepare", "--no-check", "--threads=8"},
		protocols: []protocol{{"prepared", []string{"tpcc", "run"}}},
		load:      flagged("--threads=%d", "--time=%ds"),
		count:     regexp.MustCompile(`\[Summary\] (?:NEW_ORDER|PAYMENT|ORDER_STATUS|DELIVERY|STOCK_LEVEL) - .*? Count: (\d+)`),
		invariant: "SELECT bool_and(w_ytd = (SELECT sum(d_ytd) FROM district WHERE d_w_id = w_id)) FROM warehouse",
	}
	if t.side == Ours {
		s.furnish = []string{"SELECT zoneproof.reference_table('item')"}
		for _, table := range warehouseKeys {
			s.furnish = append(s.furnish, fmt.Sprintf("SELECT zoneproof.shard_table('%s', '%s')", table[0], table[1]))
		}
	}
	// Without the index, one PostgreSQL reads a warehouse's whole history for each customer.
	s.furnish = append(s.furnish, "CREATE INDEX ON history (h_c_w_id, h_c_d_id, h_c_id)", "VACUUM ANALYZE")
	if err := t.runSuite(ctx, s); err != nil {
		return err
	}
	began := time.Now()
	if err := t.ask(ctx, balancesSQL, "0"); err != nil {
		return err
	}
	took := millis(time.Since(began))
	t.say("the check of balances took %.0f ms", took)
	t.note(&row{name: "TPC-C's check of balances, ms"}, took)
	return nil
}
