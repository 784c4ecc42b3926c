-- A statement that pauses between its cascades has a row here while it runs.
CREATE TABLE zoneproof.rounds (
    author xid8,
    round integer,
    previous integer,
    changes numeric,
    PRIMARY KEY (author, round),
    CONSTRAINT zoneproof_next_round FOREIGN KEY (author, previous) REFERENCES zoneproof.rounds ON UPDATE CASCADE
);
