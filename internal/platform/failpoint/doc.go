// Package failpoint activates planted bugs and crashes for fault tests.
//
// In a normal build its functions are constant no-ops. In a build with
// "-tags failpoints", the environment variable GOSSIPMAP_FAILPOINTS lists the
// active names, separated by commas.
package failpoint
