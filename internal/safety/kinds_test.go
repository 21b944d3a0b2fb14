package safety

// RecordKinds is for tests that try every kind.
var RecordKinds = recordKinds
