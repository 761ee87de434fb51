package rpc

// Release names the release that the peer runs, as far as its version of the protocol tells.
func (e OtherVersionError) Release() string {
	switch {
	case e.Version == 5:
		return "0.4.0"
	case e.Version == 4:
		return "0.3.0"
	case e.Version == 3:
		return "0.2.0"
	case e.Version < 3:
		return "a release before 0.2.0"
	}
	return "a later release"
}
