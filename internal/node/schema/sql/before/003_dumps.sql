-- Always empty. A transaction that inserts one value twice cannot commit.
CREATE TABLE zoneproof.doomed (author xid8 PRIMARY KEY DEFERRABLE INITIALLY DEFERRED);
