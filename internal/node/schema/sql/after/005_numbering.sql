UPDATE zoneproof.uniques u SET indexid = x.indexes[1] FROM zoneproof.unique_indexes x WHERE x.id = u.id;
