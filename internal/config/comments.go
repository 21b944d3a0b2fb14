package config

import (
	"fmt"
	"strings"

	"github.com/goccy/go-yaml"
)

// itemPaths names each item of the lists that commands change, by its place in the file.
func (c *Config) itemPaths() map[string]string {
	items := map[string]string{}
	for k, admin := range c.Admins {
		items[fmt.Sprintf("$.admins[%d]", k)] = "admin " + admin.Name
	}
	for k, voter := range c.Voters {
		items[fmt.Sprintf("$.voters[%d]", k)] = "voter " + voter.Name
	}
	for i, chain := range c.Network.All() {
		section := fmt.Sprintf("$.network.chains[%d]", i-1)
		if i == 0 {
			section = "$.network.settlement"
		}
		for list, urls := range map[string][]string{"nodes": chain.Nodes, "rollup_nodes": chain.RollupNodes} {
			for k, url := range urls {
				items[fmt.Sprintf("%s.%s[%d]", section, list, k)] = fmt.Sprintln(list, chain.ID, url)
			}
		}
	}
	return items
}

// moveComments keeps each comment with its item, and drops those of items that have gone. Comments go by place, and
// the places have changed.
func (c *Config) moveComments(comments yaml.CommentMap, before map[string]string) yaml.CommentMap {
	pathOf, moved := map[string]string{}, yaml.CommentMap{}
	for path, item := range c.itemPaths() {
		pathOf[item] = path
	}
	for path, comment := range comments {
		end := strings.LastIndex(path, "]") + 1
		if item, inList := before[path[:end]]; !inList {
			moved[path] = comment
		} else if now, stays := pathOf[item]; stays {
			moved[now+path[end:]] = comment
		}
	}
	return moved
}
