-- A client of an earlier release could learn the secret. Such a release's node keeps it until it restarts.
SELECT zoneproof.define_constant('former_digest', zoneproof.secret_digest());
ALTER TABLE zoneproof.installation REPLICA IDENTITY FULL;
UPDATE zoneproof.installation SET secret = gen_random_uuid();
SELECT zoneproof.define_constant('secret_digest', sha256(convert_to(secret, 'UTF8'))) FROM zoneproof.installation;
