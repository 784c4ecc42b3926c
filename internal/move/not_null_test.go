package move_test

import "github.com/stretchr/testify/require"

const notNullsSQL = `SELECT (conrelid::regclass, conname, conislocal, coninhcount, attislocal, pg_get_constraintdef(c.oid), obj_description(c.oid, 'pg_constraint'))::text
	FROM pg_catalog.pg_constraint c JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
	WHERE contype = 'n' AND connamespace = 'public'::regnamespace`

// notNulls has those that pg_dump writes in the syntax of PostgreSQL 18.
func (s site) notNulls() {
	s.do(`CREATE TABLE parent (k int, v int, w int); CREATE TABLE child () INHERITS (parent); CREATE TABLE sibling () INHERITS (parent);
		CREATE TABLE grandchild () INHERITS (child); ALTER TABLE child ALTER k SET NOT NULL, ALTER v SET NOT NULL;
		ALTER TABLE child RENAME CONSTRAINT child_k_not_null TO own; COMMENT ON CONSTRAINT own ON child IS 'kept';
		ALTER TABLE parent ALTER v SET NOT NULL; ALTER TABLE ONLY parent ALTER w SET NOT NULL; ALTER TABLE ONLY child ALTER w SET NOT NULL`,
		"SELECT zoneproof.shard_table('parent', 'k')", "INSERT INTO grandchild VALUES (1, 1, NULL), (2, 2, NULL)")
	before := texts(s.T, s.conn, notNullsSQL)
	require.Subset(s, before, []string{
		`(child,own,t,1,f,"NOT NULL k",kept)`, `(child,child_v_not_null,t,1,f,"NOT NULL v",)`,
		`(parent,parent_w_not_null,t,0,t,"NOT NULL w NO INHERIT",)`, `(child,child_w_not_null,t,0,f,"NOT NULL w NO INHERIT",)`,
	})
	s.restore(false, idle)
	require.Equal(s, before, texts(s.T, s.conn, notNullsSQL))
	require.Equal(s, "1 2", s.value("SELECT k::text FROM parent WHERE w IS NULL"))
}
