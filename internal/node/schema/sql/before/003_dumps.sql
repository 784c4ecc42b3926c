-- Always empty, since a transaction that inserts a row cannot commit.
CREATE TABLE zoneproof.doomed ();
