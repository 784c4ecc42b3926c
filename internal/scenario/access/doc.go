// Package access has only tests, of what a router grants with no backend to check it: logins, the
// operators' functions, the change stream and LISTEN. Roles change meanwhile, and routers lag behind.
package access
