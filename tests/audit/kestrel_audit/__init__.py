"""A black-box audit of the promises. It shares no code with the clients or `kestrel verify`."""
