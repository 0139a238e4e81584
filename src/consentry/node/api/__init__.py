"""The HTTPS API that a node serves to the users of its member."""
