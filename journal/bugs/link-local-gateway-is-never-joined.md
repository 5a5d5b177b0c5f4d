# A gateway with a zone was never joined

`[fe80::1%wlan0]:7410` was put into a URL as it was, where `%wl` is no escape. The connection was made, and every request failed before it was sent.
The clients of access points and of the origin now make their URLs with `wire.URLOf`. The addresses of the origin's nodes for each other can't have a zone.
