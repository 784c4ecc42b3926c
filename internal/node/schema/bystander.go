package schema

// Check and Seal pass an older version if the transaction's locks show that no DDL
// since concerns it. These cover the cases in which its locks don't tell.

// CheckExact follows steps that may have given up locks. It fails with WrongCatalog
// after any DDL but the transaction's own.
func CheckExact(version uint64) Call {
	return Call{
		SQL:    "SELECT WHERE $1::bigint OPERATOR(pg_catalog.<>) zoneproof.catalog_version() AND zoneproof.require_catalog($1)",
		Params: [][]byte{versionParam(version)},
	}
}

// FenceDeferred comes before Seal. If a user's trigger may run at the commit, it
// keeps DDL out until then, or fails with WrongCatalog if there was any since began.
func FenceDeferred(began uint64) Call {
	return Call{
		SQL:    "SELECT WHERE zoneproof.has_deferring() AND zoneproof.fence_deferred($1)",
		Params: [][]byte{versionParam(began)},
	}
}
