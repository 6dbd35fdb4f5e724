package main

import (
	"fmt"

	"github.com/pelletier/go-toml/v2/unstable"
)

// quoteLiterals turns each number, date and time of a valid TOML document into a string. Decoding one drops its
// spelling, which matters in a name or pattern: 1.10 becomes 1.1, and 2019_01 201901.
func quoteLiterals(document []byte) (quoted []byte) {
	var parser unstable.Parser
	var visitNode func(*unstable.Node)
	copiedSize := 0
	visitNode = func(node *unstable.Node) {
		switch node.Kind {
		case unstable.Integer, unstable.Float, unstable.DateTime, unstable.LocalDateTime, unstable.LocalDate, unstable.LocalTime:
			offset := int(parser.Range(node.Data).Offset)
			quoted = fmt.Appendf(quoted, "%s'%s'", document[copiedSize:offset], node.Data)
			copiedSize = offset + len(node.Data)
		default:
			for children := node.Children(); children.Next(); {
				visitNode(children.Node())
			}
		}
	}
	for parser.Reset(document); parser.NextExpression(); {
		visitNode(parser.Expression())
	}
	return append(quoted, document[copiedSize:]...)
}
