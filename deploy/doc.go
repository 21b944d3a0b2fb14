// Package deploy holds no code: only the alert rules, the dashboard and the systemd unit, and their tests.
package deploy
