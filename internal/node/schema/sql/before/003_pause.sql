-- A statement pauses before its AFTER triggers by inserting no row here.
CREATE TABLE zoneproof.nowhere (CHECK (false));
GRANT INSERT ON zoneproof.nowhere TO PUBLIC;
