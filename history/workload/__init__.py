"""The clients whose requests and responses a record holds."""
