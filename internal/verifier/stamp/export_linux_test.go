package stamp

// ListenOn lets tests have the IPv4 socket that a host without IPv6 gets.
var ListenOn = listenOn
