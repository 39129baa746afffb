package connect

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// A Login is the account that reads a source.
type Login struct{ User, Password string }

// ReadLogin takes the login from the environment, or the password from the file that the environment names.
func ReadLogin() (Login, error) {
	login := Login{User: os.Getenv("PICKET_SOURCE_USER"), Password: os.Getenv("PICKET_SOURCE_PASSWORD")}
	if file := os.Getenv("PICKET_SOURCE_PASSWORD_FILE"); file != "" {
		if login.Password != "" {
			return Login{}, errors.New("set only one of PICKET_SOURCE_PASSWORD and PICKET_SOURCE_PASSWORD_FILE")
		}
		text, err := os.ReadFile(file)
		if err != nil {
			return Login{}, fmt.Errorf("PICKET_SOURCE_PASSWORD_FILE: %w", err)
		}
		login.Password = strings.TrimRight(string(text), "\r\n")
	}
	if login.User == "" || login.Password == "" { // a server may take an empty password for an anonymous login
		return Login{}, errors.New("set PICKET_SOURCE_USER, and PICKET_SOURCE_PASSWORD or PICKET_SOURCE_PASSWORD_FILE, to the account that reads the source")
	}
	return login, nil
}
