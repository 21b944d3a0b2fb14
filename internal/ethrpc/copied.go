package ethrpc

import "bytes"

// An error names its place by every name on the way there, and copies that path several times. The decoder goes no deeper than maxDepth.
const pathCopies, maxDepth = 8, 10_000

// longestCopied returns the length of the longest token of a spooled reply that its decoding may copy out of the file.
// That is any but a raw receipt and a log's data. A node can make a name, a number or an error's message as long as the reply.
func longestCopied(reply []byte) (longest int) {
	var within nesting
	var last []byte
	for {
		between, rest, found := bytes.Cut(reply, []byte(`"`))
		if longest = max(longest, len(between)); !found {
			return longest
		}
		within.pass(between)
		text := rest[:stringLength(rest)]
		switch isValue := string(bytes.TrimSpace(between)) == ":"; {
		case within.is("{["), within.is("{[{[{") && isValue && string(last) == "data":
		case isValue:
			longest = max(longest, len(text))
		default:
			longest = max(longest, len(text)*pathCopies*min(within.depth+1, maxDepth))
		}
		last, reply = text, rest[min(len(text)+1, len(rest)):]
	}
}

// stringLength returns how much of a text comes before the first quote that is not escaped.
func stringLength(text []byte) (length int) {
	for {
		k := bytes.IndexByte(text[length:], '"')
		if k < 0 {
			return len(text)
		}
		length += k
		if backslashes := length - len(bytes.TrimRight(text[:length], `\`)); backslashes%2 == 0 {
			return length
		}
		length++
	}
}

// nesting is the brackets that are open. It keeps only the outermost.
type nesting struct {
	outermost [5]byte
	depth     int
}

func (n *nesting) pass(text []byte) {
	for _, c := range text {
		switch c {
		case '{', '[':
			if n.depth < len(n.outermost) {
				n.outermost[n.depth] = c
			}
			n.depth++
		case '}', ']':
			n.depth = max(0, n.depth-1)
		}
	}
}

func (n *nesting) is(brackets string) bool {
	return n.depth == len(brackets) && string(n.outermost[:n.depth]) == brackets
}
