package session

import (
	"slices"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/resume"
)

// maxAnswerBytes bounds the output, and the input yet to run, that is left with a door before a commit.
const maxAnswerBytes = 1 << 20

// addAnswer gives a bookmark what another router needs to go on from the running command's commit. The
// tail is that command's output, and is empty unless it is a COMMIT.
func (c *carried) addAnswer(state *resume.State, tail []byte) {
	s, answer, known := c.s, new(resume.Answer), true
	continues := len(tail) > 0 && (!s.SyncsNext() || state.Chained != resume.Modes{})
	switch {
	case continues:
		answer.Sequel, answer.Done, known = c.messagesFrom(s.Command() + 1)
	case len(tail) == 0:
		known = s.commands[s.Command()].endsTransaction()
	}
	if !known || len(s.Out.Buffer)+len(answer.Sequel) > maxAnswerBytes {
		return
	}
	if c.canStartOver(state) {
		if all, _, known := c.messagesFrom(0); known && len(all) <= maxAnswerBytes {
			answer.Round = all
		}
	}
	if keeps, fit := c.names.KeepsIfCommitted(c.tx.KeepsIfCommitted(nil)); fit {
		answer.Output, answer.Keeps = slices.Concat(s.Out.Buffer, tail), keeps
		state.Answer = answer
		state.Flags |= (resume.Continues | resume.Unknown).If(continues)
	}
}

// canStartOver reports whether a bookmark leaves the session as it was before the round, should its commit not be applied.
func (c *carried) canStartOver(state *resume.State) bool {
	return c.rounds == 1 && c.s.MayRunAgain(0) && !c.state.Flags.Has(^resume.Unreported) && c.state.Commit.Claim == state.Commit.Claim &&
		!slices.ContainsFunc(c.keeps, func(keep protocol.Keep) bool { return len(keep.Key) == 0 || keep.Key[0] == resume.KeptSettings })
}

// messagesFrom returns the client's, from one of the round's commands on. Of a query, done statements come before
// that command. Whole says that nothing else has been read since.
func (c *carried) messagesFrom(first int) (messages []byte, done int, whole bool) {
	s := c.s
	later, last := s.commands[first:], s.commands[len(s.commands)-1].kind
	whole = !slices.ContainsFunc(later, func(next command) bool { return next.err != nil })
	if last == endOfQuery {
		return pgmsg.AppendMessage(nil, pgmsg.Query, append([]byte(s.text), 0)...), len(s.statements) + 1 - len(later), whole
	}
	for _, next := range later {
		messages = pgmsg.AppendMessage(messages, next.kind, next.body...)
	}
	return messages, 0, whole && last == c.lastKind
}

// giveAnswer goes on from another router's commit, which was applied.
func (c *carried) giveAnswer(t *takeover) error {
	s, answer := c.s, t.state.Answer
	for _, keep := range answer.Keeps {
		if err := c.adopt(keep); err != nil {
			return err
		}
	}
	s.Out.Buffer = append(s.Out.Buffer, answer.Output...)
	if !t.state.Flags.Has(resume.Continues) {
		s.ready()
		return nil
	}
	c.tx.Chain()
	return c.runMessages(t, answer.Sequel, answer.Done)
}

// runMessages runs some that another router has read, and has committed nothing of.
func (c *carried) runMessages(t *takeover, messages []byte, done int) error {
	s := c.s
	if err := c.addMessages(messages, done); err != nil {
		return err
	}
	if len(s.commands) > 0 && c.read(&t.state).risk == unrepeatable {
		s.failFirst(pgmsg.ErrUnknownOutcome)
	} else if t.Canceled {
		s.Interrupt.CancelFor(pgmsg.ErrCanceled)
	}
	s.run()
	c.rest()
	return nil
}

func (c *carried) addMessages(messages []byte, done int) error {
	s := c.s
	for f := (pgmsg.Fields{Rest: messages}); len(f.Rest) > 0; {
		c.lastKind = byte(f.Number(1))
		body := f.Bytes(max(int(f.Number(4))-4, 0))
		switch {
		case f.Bad || len(s.commands) >= maxRoundCommands:
			return errBadBookmark
		case c.lastKind == pgmsg.Query && len(s.commands)+len(f.Rest) == 0:
			if s.addQuery(body, nil); done < 0 || done > len(s.statements) || len(s.commands) != len(s.statements)+1 {
				return errBadBookmark
			}
			s.commands = slices.Delete(s.commands, 0, done)
		case slices.Contains(extendedKinds, c.lastKind):
			s.add(command{kind: c.lastKind, body: body})
		default:
			return errBadBookmark
		}
	}
	return nil
}

// extendedKinds are those of the messages that are a command each.
var extendedKinds = []byte{
	pgmsg.Parse, pgmsg.Bind, pgmsg.Describe, pgmsg.Execute, pgmsg.Close, pgmsg.Flush, pgmsg.Sync, pgmsg.CopyData, pgmsg.CopyDone, pgmsg.CopyFail,
}
