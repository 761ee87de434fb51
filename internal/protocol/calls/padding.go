package calls

import "strings"

// PaddingHeader makes a request for readiness, and its answer, fill a packet. Where a wrong MTU loses large packets, a
// small ping would pass while every check stalls.
const PaddingHeader = "Padding"

// Padding is that header's value. It is longer than Ethernet's 1,500 bytes.
var Padding = strings.Repeat("x", 1600)
