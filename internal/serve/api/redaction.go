package api

import "regexp"

// A stored refusal can have the whole address of a directory or an RPC node, with or without a scheme.
var (
	urlPattern       = regexp.MustCompile(`(?i)\b((?:http|ws)s?://)(?:[^/?#\s"]*@)?([^/?#\s"]*)[^\s"]*`)
	pathPattern      = regexp.MustCompile(`(readable: stat|dial unix) .*: `)
	quotedURLPattern = regexp.MustCompile(`(Get|parse) ".*"(: unsupported protocol scheme|: first path segment)`)
)

// redactReason leaves only the scheme and the host of each address in a sweep's reason.
func redactReason(reason string) string {
	reason = urlPattern.ReplaceAllString(reason, "$1$2")
	reason = pathPattern.ReplaceAllString(reason, "$1 xxxxx: ")
	return quotedURLPattern.ReplaceAllString(reason, "$1 xxxxx$2")
}
