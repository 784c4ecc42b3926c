-- Earlier releases gave routers the wrong names for some parameters.
UPDATE zoneproof.deparsed SET sql = zoneproof.body_of(function) WHERE function IS NOT NULL AND zoneproof.body_of(function) <> pg_get_function_sqlbody(function);
