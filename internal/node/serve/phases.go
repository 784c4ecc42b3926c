package serve

// A job has the state of its request, and the few methods that all its phases share. Each phase's own
// are on one of these views, so that a call from one phase into another shows as such.
type (
	// arrival waits for all that must come before the steps: the catalog, the clock, holds, commits and a backend.
	arrival struct{ *job }
	// routing checks the request against the shard's map, before and after its steps (rule 31).
	routing struct{ *job }
	// queuing turns the steps into a pipeline, with the node's guards around them.
	queuing struct{ *job }
	// answers reads what PostgreSQL sends back.
	answers struct{ *job }
	// blaming replaces an error that may not be the application's fault.
	blaming struct{ *job }
)

func (j *job) arrival() arrival { return arrival{j} }
func (j *job) routing() routing { return routing{j} }
func (j *job) queuing() queuing { return queuing{j} }
func (j *job) answers() answers { return answers{j} }
func (j *job) blaming() blaming { return blaming{j} }
