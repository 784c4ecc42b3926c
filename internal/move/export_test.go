package move

const InertSQL = inertSQL
